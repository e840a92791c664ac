//! Answers the questions of jobs, sinks and commands, which come on the log's own protocol.

use std::sync::Arc;

use tagline_metadata::{Catalog, Right, SchemaAnswer, SchemaName, SchemaQuery, SchemaRequest};
use tagline_schema::{SchemaId, SchemaTexts};
use tokio::sync::{Semaphore, mpsc, watch};

use crate::contents::Contents;
use crate::error::RegistryError;
use crate::rights::Caller;
use crate::rules::{self, Offer, check_name};
use crate::store::{ControlShard, Store};
use crate::upstream::Follower;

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
        let name = &query.name;
        if matches!(name, SchemaName::Latest(subject) if !caller.may_see(subject)) {
            return Ok(SchemaAnswer::Forbidden);
        }
        let (contents, follower) = futures::join!(self.store.confirmed(), self.follower());
        let (contents, follower) = (contents?, follower?);
        let id = match name {
            SchemaName::Offered(subject, texts) => {
                return self.register(caller, follower, subject, texts).await;
            }
            SchemaName::Id(id) => number_of(&contents, *id),
            SchemaName::Latest(_) if follower.is_some() => None,
            SchemaName::Latest(subject) => {
                contents.version(subject, None, false).ok().map(|it| it.1)
            }
        };
        match (show(&contents, caller, id), follower) {
            // The schema may also have gained a subject that the caller can see.
            (SchemaAnswer::Absent(_) | SchemaAnswer::Forbidden, Some(follower)) => {
                let copied = follower.copy(&self.store, name, query.logged_ms).await?;
                Ok(show(&self.store.copy(), caller, copied.or(id)))
            }
            (SchemaAnswer::Absent(_), None) => Ok(SchemaAnswer::Absent(match name {
                SchemaName::Id(id) => Some(contents.free_ids_around(*id)),
                SchemaName::Latest(_) | SchemaName::Offered(..) => None,
            })),
            (answer, _) => Ok(answer),
        }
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
                    let offer = Offer::new(texts.format, texts.text.clone());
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
    let Some((id, schema)) = id.and_then(|id| Some((id, contents.schemas.get(&id)?))) else {
        return SchemaAnswer::Absent(None);
    };
    if !caller.may_see_schema(contents, id) {
        return SchemaAnswer::Forbidden;
    }
    // Only a copied schema can be over the limits. It then does not compile.
    let references = contents.resolve(&schema.references).unwrap_or_default();
    let references = references.into_iter().map(|it| (it.0.into(), it.1.into())).collect();
    SchemaAnswer::Found(
        id,
        SchemaTexts { format: schema.format, text: schema.text.clone(), references },
    )
}
