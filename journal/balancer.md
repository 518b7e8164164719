# Balancing under the deletion rule
