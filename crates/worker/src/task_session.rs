//! One task's use of its thread's session, so that events find their way back to the task.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tagline_log::{
    CallId, Command, Event, NodeId, Query, ReadKey, ReadSpec, Session, ShardId, WriterKey,
    WriterSpec,
};
use tagline_metadata::TaskId;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Handle {
    Read(ReadKey),
    Writer(WriterKey),
    Call(CallId),
}

/// Which task has each of a session's reads, writers and calls.
#[derive(Default)]
pub(super) struct Owners(FxHashMap<Handle, TaskId>);

impl Owners {
    pub fn of(&mut self, event: &Event) -> Option<TaskId> {
        match *event {
            Event::Readable(read) => self.0.get(&Handle::Read(read)).copied(),
            Event::Opened { writer, .. } | Event::Saved { writer, .. } => {
                self.0.get(&Handle::Writer(writer)).copied()
            }
            Event::Ended { writer, .. } => self.0.remove(&Handle::Writer(writer)),
            Event::Answered { call, .. } | Event::Told { call, .. } => {
                self.0.remove(&Handle::Call(call))
            }
        }
    }
}

pub(super) struct TaskSession<'a> {
    pub session: &'a mut Session,
    pub owners: &'a mut Owners,
    pub task: TaskId,
}

impl TaskSession<'_> {
    pub fn read(&mut self, spec: ReadSpec) -> ReadKey {
        let read = self.session.read(spec);
        self.owners.0.insert(Handle::Read(read), self.task);
        read
    }

    pub fn close_read(&mut self, read: ReadKey) {
        self.session.close_read(read);
        self.owners.0.remove(&Handle::Read(read));
    }

    pub fn open_writer(&mut self, spec: WriterSpec) -> WriterKey {
        let writer = self.session.open_bound_writer(spec);
        self.session.defer_answers(writer);
        self.owners.0.insert(Handle::Writer(writer), self.task);
        writer
    }

    pub fn close_writer(&mut self, writer: WriterKey) {
        self.session.close_writer(writer);
        self.owners.0.remove(&Handle::Writer(writer));
    }

    pub fn query(&mut self, shard: ShardId, query: Query) -> CallId {
        let call = self.session.call(shard, query);
        self.owners.0.insert(Handle::Call(call), self.task);
        call
    }

    pub fn ask(&mut self, node: NodeId, question: Bytes) -> CallId {
        let call = self.session.ask(node, question);
        self.owners.0.insert(Handle::Call(call), self.task);
        call
    }

    /// It is not sent again after a broken connection, since the log may have been restored by then.
    pub fn command(&mut self, shard: ShardId, command: Command) -> CallId {
        let call = self.session.call_while_connected(shard, command.into());
        self.owners.0.insert(Handle::Call(call), self.task);
        call
    }

    pub fn cancel(&mut self, call: CallId) {
        self.session.cancel(call);
        self.owners.0.remove(&Handle::Call(call));
    }
}
