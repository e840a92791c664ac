//! Reading a shuffled slice a few events ahead, to [warm](crate::graph::key_warmer) the tables for them.

use tagline_state::Time;
use tagline_state::encoding::DecodeError;

use crate::graph::Graph;
use crate::graph::shuffle::ShuffleMode;

/// An event's bucket is fetched so many events before its turn, and its entry one event later.
const EVENTS_AHEAD: usize = 2;

pub(super) struct Lookahead<'a> {
    graph: &'a Graph,
    link: &'a ShuffleMode,
    rest: &'a [u8],
    last_hash: Option<u64>,
    watermarks: Vec<(usize, Time)>,
}

impl<'a> Lookahead<'a> {
    #[inline]
    pub fn new(graph: &'a Graph, link: &'a ShuffleMode, rest: &'a [u8]) -> Self {
        let mut ahead = Self { graph, link, rest, last_hash: None, watermarks: Vec::new() };
        (0..EVENTS_AHEAD).for_each(|_| ahead.warm_next());
        ahead
    }

    /// Goes one item further. One that cannot be read is reported when its own turn comes.
    #[inline]
    pub fn warm_next(&mut self) {
        if !self.rest.is_empty() && self.read_next().is_err() {
            self.rest = &[];
        }
    }

    fn read_next(&mut self) -> Result<(), DecodeError> {
        let Self { graph, link, rest, last_hash, watermarks } = self;
        if link.take_rises(rest)?.is_empty() {
            let (shuffle, _) = link.take_header(rest, watermarks)?;
            (graph.shuffles.get(shuffle).ok_or(DecodeError)?.receive)(None, rest)?;
            let hash = graph.key_warmer.take_hash();
            graph.key_warmer.warm([std::mem::replace(last_hash, hash), hash]);
        }
        Ok(())
    }
}
