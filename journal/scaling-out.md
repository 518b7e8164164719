# Scaling out: standbys and nameservices

One machine cannot answer these questions, because its servers share their cores.

1. Do `n` standbys serve `0.8 n` times the reads of one while changes run?
2. Do saturated standbys still lengthen a takeover?
3. Do four nameservices carry three times the changes of one when they share the journal and storage machines, and does one's failover stall the others?
