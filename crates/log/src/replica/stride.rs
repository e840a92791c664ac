//! A busy follower applies its entries in strides, once a tick.
//!
//! No commit waits for a follower to apply, but its node has one thread, on which others do wait.
//! A tick's entries together cost far less than each alone, since a tag's state is then fetched
//! from memory once for all of them. So only a tick's first append may tell Raft of commits. To
//! Raft the others are from a leader that has not heard from a majority yet.

use raft::eraftpb::{EntryType, Message, MessageType};

#[derive(Default)]
pub(super) struct Stride {
    /// The last tick in which an append told of commits.
    tick: u64,
}

impl Stride {
    /// Takes the news of commits out of an append, unless it is due.
    pub fn pace(&mut self, message: &mut Message, committed: u64, tick: u64) {
        // Whoever has a change of members must know that the one before it has committed.
        let is_routine = message.msg_type == MessageType::MsgAppend
            && !message.entries.is_empty()
            && message.entries.iter().all(|it| it.entry_type == EntryType::EntryNormal);
        if is_routine
            && message.commit > committed
            && std::mem::replace(&mut self.tick, tick) == tick
        {
            message.commit = committed;
        }
    }
}
