//! How a node follows its cluster to a new format.
//!
//! A follower stores an entry before it applies it, and may get a snapshot instead, so the entry by which a shard
//! switches comes too late to warn an older build. Therefore every envelope names its sender's format, and a node
//! puts that in its write-ahead log first. A folder thus names a format before it holds anything of it.

use tagline_log::format::{self, Outdated};

use crate::{Node, Output};

impl Node {
    /// Notes that the cluster uses at least this format. False if the node cannot go along.
    #[inline]
    pub(crate) fn take_up_format(&mut self, format: u32) -> bool {
        let cx = &mut self.context;
        if format <= cx.topology.format() {
            return true;
        } else if format > cx.tuning.newest_format {
            cx.outputs.push_back(Output::Failed(Outdated(format).to_string()));
            return false;
        } else if !cx.begin_writing() {
            return false;
        }
        tracing::info!(format, "the cluster has been upgraded to a new format");
        cx.topology.raised_format = format;
        cx.store.set_topology(format::encode(&cx.topology).into());
        true
    }
}
