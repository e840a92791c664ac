//! Which of a plan's state can expire, and by what time.

use std::collections::BTreeSet;

use super::{Frame, Node, Operator, Plan};

impl Node {
    /// Whether it has state that nothing but `table.exec.state.ttl` lets go.
    pub fn can_expire(&self) -> bool {
        match &self.operator {
            Operator::Scan(table) => !table.primary_key.is_empty(),
            Operator::Aggregate(_) | Operator::Join(_) => true,
            Operator::TopN(top) => top.closes.is_none() && top.deduplicated_time().is_none(),
            Operator::Over(over) => !matches!(over.frame, Frame::Range(Some(_))),
            _ => false,
        }
    }
}

impl Plan {
    pub fn can_expire(&self) -> bool {
        !self.sink.primary_key.is_empty() || self.root.all().into_iter().any(Node::can_expire)
    }

    /// The streams whose rows are timed by the log, whatever their tables say.
    pub fn streams_timed_by_log(&self) -> BTreeSet<&str> {
        let mut streams = self.root.streams_timed_by_log();
        if self.expires && self.root.streams_by_event_time().is_empty() {
            streams.extend(self.root.tables().map(|it| it.stream.as_str()));
        }
        streams
    }

    /// Whether its state would expire by the event time of some streams, and by the log's time of others.
    pub fn expires_by_two_times(&self) -> bool {
        let by_event_time = self.root.streams_by_event_time();
        let mut tables = self.root.tables();
        self.expires
            && !by_event_time.is_empty()
            && tables.any(|it| !by_event_time.contains(&it.stream))
    }
}
