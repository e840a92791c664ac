//! Choosing the shuffles that are *serial*: those before timers that follow one side alone.
//!
//! Such a timer may not wait for the other side. So what it finds depends on the order in which the two
//! watermarks rose, across all partitions, and only the log's order can fix that. Every stage before it
//! therefore has one task, which sends each rise of a watermark to every receiver, in line with the events.
//! A receiver does all that one event or rise makes due before it takes the next.

use super::graph::{Feed, Graph};

impl Graph {
    /// Marks the serial shuffles, and gives each group of them one carrier and one task that sends.
    pub(super) fn choose_serial_shuffles(&mut self) {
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
                    (it.is_serial, it.feed) = (true, if is_mixed { Feed::Ordered } else { feed });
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
