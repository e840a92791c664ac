//! A writer like the controller or a coordinator of consumer groups: what it writes has causes that
//! its session has never seen.

use std::time::Duration;

use bytes::Bytes;
use tagline_log::{Event, Record, Session, Tag, Topology, WriterId, WriterKey, WriterSpec};

use crate::Program;

pub(super) struct Recorder {
    session: Session,
    writer: WriterKey,
    tag: Tag,
    unsaved: usize,
}

impl Recorder {
    pub fn new(topology: Topology, seed: u64, id: WriterId, tag: Tag) -> Self {
        let mut session = Session::new(topology, seed);
        let spec = WriterSpec { id, home: tag.anchor(), claim: 1, reserved: true };
        Self { writer: session.open_writer(spec), session, tag, unsaved: 0 }
    }

    pub fn record(&mut self, data: Bytes) {
        let record = Record::new().with(self.tag, data);
        self.session.append(self.writer, record).expect("nobody else fences it");
        self.unsaved += 1;
    }

    pub fn has_saved_all(&self) -> bool {
        self.unsaved == 0
    }
}

impl Program for Recorder {
    fn session(&mut self) -> &mut Session {
        &mut self.session
    }

    fn advance(&mut self, _: Duration, _: bool) -> bool {
        while let Some(event) = self.session.poll_event() {
            if let Event::Saved { numbers, .. } = event {
                self.unsaved -= numbers.count();
            }
        }
        false
    }
}
