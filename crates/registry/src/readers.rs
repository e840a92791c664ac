//! Answers the questions of jobs, sinks and commands, which come on the log's own protocol.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tagline_metadata::{
    Catalog, GIVING_UP_FORMAT, Right, SchemaAnswer, SchemaName, SchemaQuery, SchemaRequest,
};
use tagline_schema::{SchemaId, SchemaTexts};
use tokio::sync::{Semaphore, mpsc, watch};

use crate::absence;
use crate::contents::{Change, Contents};
use crate::error::RegistryError;
use crate::rights::Caller;
use crate::rules::{self, Offer, check_name};
use crate::store::{ControlShard, Store};
use crate::upstream::{Follower, Outcome, Wanted};

/// How many questions may wait for the control shard or another registry. Further ones are told to try elsewhere.
const MAX_WAITING: usize = 4096;

struct Desk {
    store: Arc<Store<ControlShard>>,
    follower: parking_lot::Mutex<Option<Arc<Follower>>>,
}

pub async fn serve(
    store: Arc<Store<ControlShard>>,
    catalog: watch::Receiver<Catalog>,
    mut requests: mpsc::Receiver<SchemaRequest>,
) {
    let (desk, places) =
        (Arc::new(Desk { store, follower: None.into() }), Arc::new(Semaphore::new(MAX_WAITING)));
    while let Some(request) = requests.recv().await {
        let account =
            request.query.user.as_ref().map(|it| catalog.borrow().accounts.get(it).cloned());
        if account == Some(None) {
            request.answer(SchemaAnswer::Forbidden);
            continue;
        }
        let (caller, copy) =
            (Caller(account.flatten().map(Arc::unwrap_or_clone)), desk.store.copy());
        if let SchemaName::Id(id) = request.query.name
            && copy.given_up_with(id).is_none()
            && let found @ SchemaAnswer::Found(..) = show(&copy, &caller, number_of(&copy, id))
        {
            request.answer(found);
        } else if let Ok(place) = Arc::clone(&places).try_acquire_owned() {
            let desk = Arc::clone(&desk);
            tokio::spawn(async move {
                let answer = desk.find(&caller, &request.query).await;
                request
                    .answer(answer.unwrap_or_else(|it| SchemaAnswer::Unknown(format!("{it:#}"))));
                drop(place);
            });
        }
    }
}

impl Desk {
    async fn find(&self, caller: &Caller, query: &SchemaQuery) -> anyhow::Result<SchemaAnswer> {
        match &query.name {
            SchemaName::Id(id) => self.by_id(caller, *id, query.logged_ms).await,
            SchemaName::Latest(subject) => self.latest(caller, subject).await,
            SchemaName::Offered(subject, texts) => {
                self.register(caller, self.follower().await?, subject, texts).await
            }
            _ if caller.check(Right::Admin, "").is_err() => {
                Ok(SchemaAnswer::Refused("only an administrator may do that".into()))
            }
            SchemaName::GivenUp(ids) => self.give_up(caller, ids.clone()).await,
            SchemaName::Compared((other, from)) => {
                Follower::new(other.clone())?.compare(&self.store, *from).await
            }
            SchemaName::ComparedUncopied((other, from)) => match self.follower().await? {
                Some(old) => {
                    Follower::new(other.clone())?.compare_uncopied(&self.store, &old, *from).await
                }
                None => Ok(SchemaAnswer::Done(None)),
            },
        }
    }

    async fn by_id(
        &self,
        caller: &Caller,
        id: SchemaId,
        logged_ms: Option<u64>,
    ) -> anyhow::Result<SchemaAnswer> {
        let copy = self.store.copy();
        // Only a schema that has been given up comes this far although the node has it.
        if let SchemaAnswer::Found(number, texts) = show(&copy, caller, number_of(&copy, id)) {
            let is_given_up = copy.given_up_with(id).is_some();
            let judge = move || match is_given_up && texts.decoder().is_err() {
                true => SchemaAnswer::Absent(None),
                false => SchemaAnswer::Found(number, texts),
            };
            return Ok(self.store.log.convert(judge).await);
        }
        let (confirmed, follower) =
            futures::join!(self.store.confirmed_with_clock(), self.follower());
        let (contents, clock) = confirmed?;
        let number = number_of(&contents, id).filter(|it| contents.schemas.contains_key(it));
        Ok(match (show(&contents, caller, number), follower?) {
            // The schema may also have gained a subject that the caller can see.
            (SchemaAnswer::Absent(_) | SchemaAnswer::Forbidden, Some(follower)) => {
                match follower.copy(&self.store, Wanted::Id(id), logged_ms).await? {
                    Outcome::Found(copied) => show(&self.store.copy(), caller, Some(copied)),
                    Outcome::Doubtful(why)
                        if number.is_none() && contents.given_up_with(id).is_none() =>
                    {
                        SchemaAnswer::Refused(format!("{why}. {}", id.how_to_give_up()))
                    }
                    Outcome::Doubtful(_) | Outcome::Absent => show(&contents, caller, number),
                }
            }
            (SchemaAnswer::Absent(_), None) => {
                let can_give_up = self.store.log.check_has(GIVING_UP_FORMAT).is_ok();
                absence::judge(&contents, clock, id, can_give_up)
            }
            (answer, _) => answer,
        })
    }

    async fn latest(&self, caller: &Caller, subject: &str) -> anyhow::Result<SchemaAnswer> {
        if !caller.may_see(subject) {
            return Ok(SchemaAnswer::Forbidden);
        }
        let (contents, follower) = futures::join!(self.store.confirmed(), self.follower());
        let contents = contents?;
        let Some(follower) = follower? else {
            return Ok(show(
                &contents,
                caller,
                contents.version(subject, None, false).ok().map(|it| it.1),
            ));
        };
        Ok(match follower.copy(&self.store, Wanted::Latest(subject), None).await? {
            Outcome::Found(id) => show(&self.store.copy(), caller, Some(id)),
            Outcome::Absent | Outcome::Doubtful(_) => show(&contents, caller, None),
        })
    }

    async fn give_up(
        &self,
        caller: &Caller,
        ids: RangeInclusive<SchemaId>,
    ) -> anyhow::Result<SchemaAnswer> {
        self.store.log.check_has(GIVING_UP_FORMAT)?;
        let decide = move |contents: &Contents, _| {
            let is_new = contents.given_up_with(*ids.start()).is_none_or(|it| it.end() < ids.end());
            Ok(((), Vec::from_iter(is_new.then_some(Change::GiveUp((*ids.start(), *ids.end()))))))
        };
        self.store.change(caller, decide).await?;
        Ok(SchemaAnswer::Done(None))
    }

    async fn register(
        &self,
        caller: &Caller,
        follower: Option<Arc<Follower>>,
        subject: &str,
        texts: &SchemaTexts,
    ) -> anyhow::Result<SchemaAnswer> {
        let registered =
            match (check_name(subject).and(caller.check(Right::Write, subject)), follower) {
                (Err(refusal), _) => Err(refusal),
                (Ok(()), Some(follower)) => follower.register(&self.store, subject, texts).await?,
                (Ok(()), None) => {
                    let is_in_format_22 = self.store.log.is_in_format_22();
                    let offer =
                        Offer { is_in_format_22, ..Offer::new(texts.format, texts.text.clone()) };
                    let (author, subject) = (caller.clone(), subject.to_owned());
                    let register = move |it: &Contents, clock| {
                        rules::register(it, clock, &author, &subject, &offer)
                    };
                    self.store.change(caller, register).await.map(|(_, id)| id)
                }
            };
        match registered {
            Ok(id) => Ok(SchemaAnswer::Found(id, texts.clone())),
            Err(outage @ RegistryError::Unavailable(_)) => Err(outage.into()),
            Err(refusal) => Ok(SchemaAnswer::Refused(refusal.to_string())),
        }
    }

    /// It goes by a confirmed catalog, since a node that had yet to hear of another registry would deny its schemas.
    async fn follower(&self) -> anyhow::Result<Option<Arc<Follower>>> {
        let Some(settings) = self.store.log.followed_registry().await? else { return Ok(None) };
        let mut known = self.follower.lock();
        if known.as_ref().is_none_or(|it| !it.follows(&settings)) {
            *known = Some(Arc::new(Follower::new(settings)?));
        }
        Ok(known.clone())
    }
}

fn number_of(contents: &Contents, id: SchemaId) -> Option<u32> {
    match id {
        SchemaId::Id(id) => Some(id),
        SchemaId::Guid(guid) => contents.id_of(&guid),
    }
}

fn show(contents: &Contents, caller: &Caller, id: Option<u32>) -> SchemaAnswer {
    match id.and_then(|id| Some((id, contents.texts(id)?))) {
        Some((id, texts)) if caller.may_see_schema(contents, id) => SchemaAnswer::Found(id, texts),
        Some(_) => SchemaAnswer::Forbidden,
        None => SchemaAnswer::Absent(None),
    }
}
