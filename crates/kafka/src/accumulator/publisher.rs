//! One queue's own connection to its node. It needs no session: a command is offered once, and the
//! node answers it at the latest when it loses the lead.

use std::collections::VecDeque;

use tagline_log::net::local::{LocalNode, LocalReceiver, LocalSender};
use tagline_log::protocol::{Request, RequestId, Response};
use tagline_log::{Answer, Command, Failure, PublishItem, Published, Refusal, ShardId};

type Outcome = Result<Vec<Result<Published, Refusal>>, Failure>;

pub struct Publisher {
    node: LocalNode,
    shard: ShardId,
    link: (LocalSender<Request>, LocalReceiver<Response>),
    /// Of the commands from number `first` on. A refusal can overtake the answers before it.
    outcomes: VecDeque<Option<Outcome>>,
    first: u64,
}

impl Publisher {
    pub fn new(node: LocalNode, shard: ShardId) -> Self {
        Self { link: node.connect(), node, shard, outcomes: VecDeque::new(), first: 0 }
    }

    pub fn is_idle(&self) -> bool {
        self.outcomes.is_empty()
    }

    /// Commands take effect in the order in which they are sent.
    pub fn send(&mut self, items: Vec<PublishItem>) {
        let id = RequestId(self.first + self.outcomes.len() as u64);
        self.outcomes.push_back(None);
        self.link.0.push(Request::Call(id, self.shard, Command::Publish(items).into()));
        self.link.0.flush();
    }

    /// Waits for the node to say something. Cancel-safe.
    pub async fn receive(&mut self) {
        let Some(responses) = self.link.1.recv().await else { return self.give_up() };
        for response in responses {
            if let Response::Answer(RequestId(number), answer) = response {
                self.outcomes[(number - self.first) as usize] = Some(match answer {
                    Ok(Answer::Published(fates)) => Ok(fates),
                    other => other.and(Err(Failure::Unknown)),
                });
            }
        }
    }

    /// Leaves every unanswered command in doubt, and connects again.
    pub fn give_up(&mut self) {
        self.outcomes.iter_mut().for_each(|it| _ = it.get_or_insert(Err(Failure::Unknown)));
        self.link = self.node.connect();
    }

    /// The outcome of the oldest command, once that is known.
    pub fn poll_outcome(&mut self) -> Option<Outcome> {
        let outcome = self.outcomes.pop_front_if(|it| it.is_some())?;
        self.first += 1;
        outcome
    }
}
