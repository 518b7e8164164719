# 100,000 connections

**Problem.** The next site has 100,000 clients, and test machines allow a process 20,000 descriptors.

## Limits found by reading

| Limit | Change |
|---|---|
| The heap's share admits 131,072 connections, and the storage port took a third. That left clients 87,381. | The storage port takes at most 30,000. |
| After a kill, one process closed all descriptors from 65,536, while 16 closed the lower ones. | The parallel ranges cover every admitted connection. |
