//! A process that [answers](crate::Process::answer) for its keys, as its task sees it.

use std::task::Poll;

use tagline_metadata::Partitioner;

/// How the task that has a key is found.
#[derive(Clone, Copy)]
pub enum KeyOwner {
    /// It has the partition that this partitioner chooses among those of this inlet.
    Partition(Partitioner, usize),
    /// It is where a shuffle sends the key, if the stage's keys are those of a shuffle.
    ByShuffle,
}

/// Gives the text by which a key's events are placed, from the one that a user wrote.
type Speller = Box<dyn Fn(&str) -> Result<Vec<u8>, String>>;
/// Gives the answer for a key that can be spelled. It is pending while some of the key's state is being fetched.
type Answer = Box<dyn Fn(&str) -> Poll<Option<String>>>;

pub struct Answerer {
    pub name: String,
    pub stage: usize,
    pub owner: KeyOwner,
    pub spell: Speller,
    pub answer: Answer,
}
