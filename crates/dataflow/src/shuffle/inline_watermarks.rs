//! Choosing the shuffles that are *serial*: those before timers that follow one side alone, and those
//! that are sorted together although a timer or a window follows only some of them.
//!
//! Such a timer may not wait for the other side. So what it finds depends on the order in which the two
//! watermarks rose, across all partitions, and only the log's order can fix that. Every stage before it
//! therefore has one task, which sends each rise of a watermark to every receiver, in line with the events.
//! A receiver does all that one event or rise makes due before it takes the next.

use tagline_state::Time;

use crate::graph::{Graph, InputGroup};
use crate::watermark::Watermark;

impl Graph {
    /// Notes that results wait for this clock to pass multiples of `grain`.
    pub(crate) fn read_time(&mut self, clock: &Watermark, grain: Time) {
        clock.demand(grain);
        self.time_readers.push(clock.clone());
    }

    /// Marks a group as serial if something follows only some of the shuffles by which it is sorted. A sorter
    /// fixes only the least of their watermarks at each event, and not the order in which each one rises.
    /// Says whether it marked any. It must be known by now which shuffles are sorted.
    pub(crate) fn mark_partly_followed_groups(&mut self) -> bool {
        let mut has_marked = false;
        for group in 0..self.shuffles.len() {
            let members = self.shuffles.iter().filter(|it| it.group == group && !it.is_serial);
            let sorted =
                Vec::from_iter(members.map(|it| &it.received).filter(|it| it.needs_order()));
            let followed =
                |reader: &Watermark| sorted.iter().filter(|it| reader.follows(it)).count();
            if self.time_readers.iter().any(|it| (1..sorted.len()).contains(&followed(it))) {
                (self.shuffles[group].is_serial, has_marked) = (true, true);
            }
        }
        has_marked
    }

    /// Whether a shuffle's events pass those of its group that wait to be sorted. They may if they need no
    /// order, and are panes or come from other inputs than those. If they waited, their watermark would stay
    /// behind until the others' rose, and so would every window that follows both.
    pub fn bypasses_sorter(&self, shuffle: usize) -> bool {
        let it = &self.shuffles[shuffle];
        let members = |needs_order| {
            let group = self.shuffles.iter().filter(|other| other.group == it.group);
            group.filter(move |other| other.received.needs_order() == needs_order)
        };
        let feeds = |source, needs_order| members(needs_order).any(|it| it.sent.follows(source));
        let feeds_both = |source| feeds(source, true) && feeds(source, false);
        !(it.is_serial || it.received.needs_order())
            && members(true).next().is_some()
            && (it.feed == InputGroup::Bulk || !self.source_clocks.iter().any(feeds_both))
    }

    /// Has sources that asked to read ahead keep the log's order, if timing could otherwise decide what a
    /// timer, a window or a join finds.
    pub(crate) fn order_sources(&mut self) {
        let is_timed = |it: &Watermark| it.wants_order() || it.needs_stamps();
        if self.shuffles.iter().any(|it| it.is_serial)
            || !self.positioned_shuffles.is_empty()
            || self.inlets.len() > 1 && self.source_clocks.iter().any(is_timed)
        {
            self.inlets.iter_mut().for_each(|inlet| inlet.feed = InputGroup::Ordered);
        }
    }

    /// Marks the serial shuffles, and gives each group of them one carrier and one task that sends.
    pub(crate) fn choose_serial_shuffles(&mut self) {
        let all = 0..self.shuffles.len();
        for to in (1..self.stages()).rev() {
            for number in all.clone() {
                let it = &self.shuffles[number];
                if it.to != to || !(it.is_serial || it.received.is_followed_alone()) {
                    continue;
                }
                let (members, feed) = (self.members(it.group), it.feed);
                let is_mixed = members.iter().any(|&it| self.shuffles[it].feed != feed);
                for &member in &members {
                    let it = &mut self.shuffles[member];
                    (it.is_serial, it.feed) =
                        (true, if is_mixed { InputGroup::Ordered } else { feed });
                }
                self.narrow_stages.insert(to - 1);
                // The sender's own input must have a fixed order too.
                let earlier = Vec::from_iter(all.clone().filter(|&earlier| {
                    let earlier = &self.shuffles[earlier];
                    earlier.to == to - 1
                        && members
                            .iter()
                            .any(|&it| self.shuffles[it].sent.follows(&earlier.received))
                }));
                for &it in &earlier {
                    self.shuffles[it].is_serial = true;
                    self.unite(Some(earlier[0]), Some(it));
                }
            }
        }
    }
}
