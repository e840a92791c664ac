//! Input that another job has written, with that job's announcements.

use tagline_log::Tag;

use super::Rehearsal;
use crate::task::Part;

impl Rehearsal {
    /// Says whether the batches that are sent from now on were written by a job that announces its watermark.
    #[doc(hidden)]
    pub fn set_announced(&mut self, is_announced: bool) {
        self.is_announced = is_announced;
    }

    /// Adds an announcement of the job that writes an input.
    #[doc(hidden)]
    pub fn send_announcement(&mut self, stream: &str, data: &[u8]) {
        let tag = Tag::announcements(self.tag(stream, 0));
        if self.job_outputs.insert(tag.space(), true).is_none() {
            for reader in &mut self.tasks {
                reader.task.note_job_outputs(&self.job_outputs);
                if reader.task.poll_rewound() {
                    reader.subscribe();
                }
            }
        }
        self.append(vec![Part { tag, count: 1, data: data.to_vec().into() }]);
    }

    /// Takes what `writer` has committed to one of its outputs so far, as the input of the same name. It runs neither job.
    pub fn receive_from(&mut self, writer: &mut Self, stream: &str) {
        let space = writer.tag(stream, 0).space();
        let tails = writer.log.iter_mut().filter(|it| it.0.space() == space);
        let mut slices = Vec::from_iter(tails.flat_map(|it| it.1.slices.drain(..)));
        slices.sort_by_key(|it| (it.mark.stamp, it.tag));
        for slice in slices {
            if slice.tag.is_announcements() {
                self.send_announcement(stream, &slice.data);
            } else {
                let tag = self.tag(stream, slice.tag.index());
                self.append(vec![Part { tag, count: slice.mark.count, data: slice.data }]);
            }
        }
    }
}
