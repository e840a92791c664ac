//! The rules of a shard, one by one.
