//! Applies the entries after a checkpoint. Each must get the verdict, the stamps and the offsets that the
//! old release gave it, because producers were told those, and tasks have stored them.

use anyhow::Result;
use bytes::Bytes;
use tagline_log::{Position, Stamp, Tag, WriterId};

use super::Shard;
use super::entry::{Append, Command, Item, Proposal};
use super::moves::Stay;
use super::producers::Table;
use super::state::{State, Writer};
use crate::old_format::OldFormat;

impl Shard {
    pub(super) fn apply<T: Table>(&mut self, entry: &Bytes) -> Result<()> {
        let Some(proposal) = Proposal::<T::Moved>::decode(self.format, entry)? else {
            return Ok(());
        };
        let state = &mut self.state;
        if self.format == OldFormat::V14 {
            state.clock.raise_to(proposal.wall_clock);
        } else {
            let stamp = state.clock.advance(proposal.wall_clock, proposal.elapsed_ns);
            state.raise_stamp(stamp);
        }
        state.raise_stamp(proposal.floor);
        state.ceiling = state.ceiling.max(proposal.ceiling);
        for command in proposal.commands {
            match command {
                Command::Append(append) => self.apply_append(&append, entry),
                Command::Publish(items) => {
                    self.publish(items, entry);
                    self.state.producers.check_room::<T>()?;
                }
                Command::Adopt(handover) => self.state.adopt(handover),
                other => self.state.execute(other),
            }
        }
        Ok(())
    }

    fn apply_append(&mut self, append: &Append<'_>, entry: &Bytes) {
        let Some(records) = append.records(self.format) else { return };
        let writers = &self.state.writers;
        let is_next = writers.states.get(&append.writer).is_some_and(|it| {
            (it.instance, it.next_number) == (append.instance, append.first)
                && (self.format == OldFormat::V14 || it.token == append.token)
        });
        if is_next
            && writers.stays.get(append.writer).is_none_or(Stay::is_here)
            && records.iter().flatten().all(|&(tag, ..)| self.state.may_write(tag))
        {
            self.state.raise_stamp(append.after);
            for record in records {
                let shared = |(tag, count, data)| (tag, count, entry.slice_ref(data));
                self.append(append.writer, record.into_iter().map(shared));
            }
        }
    }

    fn publish(&mut self, items: Vec<Item<'_>>, entry: &Bytes) {
        self.state.next_stamp();
        // Once an item of several batches is refused, so are the later ones for its tag.
        let mut sent_back = Vec::new();
        for Item { tag, count, time_ms, mut parts, is_repeat, data } in items {
            let state = &mut self.state;
            let last = state.tags.states.get(&tag).map(|it| it.last).unwrap_or_default();
            // A record has one slice for each tag. Format 14 refused a second, and 15 began a new record.
            let is_second = last.stamp == state.last_stamp;
            if self.format == OldFormat::V14 {
                parts.iter_mut().for_each(|part| part.count = count);
            }
            let is_refused = tag.is_shared()
                || is_repeat
                || !state.may_write(tag)
                || state.clock.refuses_producers()
                || is_second && self.format == OldFormat::V14;
            let at = (last.end_offset(), state.clock.logged_ms());
            if sent_back.contains(&tag) {
                continue;
            } else if is_refused || !state.producers.record_if_new(tag, &parts, at) {
                sent_back.extend((parts.len() > 1).then_some(tag));
                continue;
            } else if is_second {
                state.next_stamp();
            }
            self.store(tag, count, time_ms, entry.slice_ref(data));
        }
    }
}

impl State {
    /// Carries out a command that stores no slice.
    fn execute<M>(&mut self, command: Command<'_, M>) {
        match command {
            Command::Fence { writer, claim, token } => self.fence(writer, claim, token),
            Command::Admit { guest, mut tags } => {
                tags.retain(|&tag| !self.tags.retired.has(tag));
                if tags.iter().all(|tag| tag.is_shared() && tag.anchor() == self.shard) {
                    for tag in tags {
                        let guests = &mut self.tags.of(tag).guests;
                        let is_new = guest != tag.anchor() && !guests.contains(&guest);
                        guests.extend(is_new.then_some(guest));
                    }
                    self.next_stamp();
                }
            }
            Command::Join { mut tags, above } => {
                tags.retain(|&tag| !self.tags.retired.has(tag));
                if tags.iter().all(|tag| tag.is_shared()) {
                    self.raise_stamp(above);
                    tags.into_iter().for_each(|tag| self.tags.of(tag).is_joined = true);
                }
            }
            Command::Hold(mut holds) => {
                holds.retain(|&(_, tag, _)| !self.tags.retired.has(tag));
                holds.into_iter().for_each(|(holder, tag, at)| self.tags.hold(tag, holder, at));
            }
            Command::Release(holds) => {
                for (holder, tag) in holds {
                    self.tags.states.entry(tag).and_modify(|it| _ = it.holds.remove(&holder));
                }
            }
            Command::Trim(trims) => trims.into_iter().for_each(|(tag, to)| self.trim(tag, to)),
            Command::Advance(stamp) => self.raise_stamp(stamp),
            Command::Expect(what) => self.expect(what),
            Command::Seal(what) => self.seal(what),
            Command::Withdraw(number) => self.withdraw(number),
            Command::Retire(spaces) => {
                let (stamp, retired) = (self.next_stamp(), self.tags.retired.union(&spaces));
                if retired != self.tags.retired {
                    (self.tags.retired, self.tags.retired_through) = (retired, stamp);
                }
                self.tags.states.retain(|&tag, _| !spaces.has(tag));
                self.tags.stays.0.retain(|&tag, _| !spaces.has(tag));
            }
            Command::RetireWriters(spaces) => {
                self.writers.retired = self.writers.retired.union(&spaces);
                self.writers.states.retain(|id, _| !spaces.contains(id.space()));
                self.writers.stays.0.retain(|id, _| !spaces.contains(id.space()));
            }
            Command::AcceptClocks(wall_ms) => self.clock.accept(wall_ms),
            Command::Append(_) | Command::Publish(_) | Command::Adopt(_) => {
                unreachable!("the caller carries those out")
            }
        }
    }

    fn fence(&mut self, id: WriterId, claim: u64, token: u64) {
        let fenced_at = Position { stamp: self.next_stamp(), shard: self.shard };
        let writers = &mut self.writers;
        if writers.retired.contains(id.space()) || !writers.stays.get(id).is_none_or(Stay::is_here)
        {
            return;
        }
        let (instance, last) = match writers.states.get(&id) {
            Some(old) if claim < old.claim || (claim, token) == (old.claim, old.token) => return,
            Some(old) => (old.instance + 1, old.last),
            None => (writers.forgotten_instance + 1, None),
        };
        let fenced = Writer { claim, token, instance, fenced_at, last, ..Writer::default() };
        writers.states.insert(id, Writer { last_before_fence: last, next_number: 1, ..fenced });
    }

    fn trim(&mut self, tag: Tag, wanted: Stamp) {
        let Some(state) = self.tags.states.get_mut(&tag) else { return };
        let through = state.holds.values().copied().fold(wanted.min(state.last.stamp), Stamp::min);
        if through > state.trimmed.max(state.arrival.0) {
            state.trimmed = through;
        }
    }
}
