# A restored cluster forgot its racks

The independent test of the operator's commands on 2027-01-08 found it, with the case `restored-cluster-forgets-its-racks`. Six nodes were restored onto three racks, and started with the options that `restore` printed. After one was drained, shards had a majority on one rack.

**Cause.** The racks in `--create` only placed the first replicas. The catalog took each node's rack from its heartbeat, which had none.

**Fix.** The restore writes the racks into the catalog, and a heartbeat that names no rack leaves the node's rack as it is.

**Test.** The case itself.
