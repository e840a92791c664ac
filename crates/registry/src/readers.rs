//! Answers the questions of jobs, sinks and commands, which come on the log's own protocol.

use std::sync::Arc;

use tagline_metadata::{Catalog, SchemaAnswer, SchemaName, SchemaRequest};
use tagline_schema::{SchemaId, SchemaTexts};
use tokio::sync::{Semaphore, mpsc, watch};

use crate::contents::Contents;
use crate::rights::Caller;
use crate::store::{ControlShard, Store};

/// How many questions may wait for the control shard. Further ones are told to try elsewhere.
const MAX_WAITING: usize = 4096;

pub async fn serve(
    store: Arc<Store<ControlShard>>,
    catalog: watch::Receiver<Catalog>,
    mut requests: mpsc::Receiver<SchemaRequest>,
) {
    let places = Arc::new(Semaphore::new(MAX_WAITING));
    while let Some(request) = requests.recv().await {
        let account =
            request.query.user.as_ref().map(|it| catalog.borrow().accounts.get(it).cloned());
        if account == Some(None) {
            request.answer(SchemaAnswer::Forbidden);
            continue;
        }
        let caller = Caller(account.flatten().map(Arc::unwrap_or_clone));
        if let SchemaName::Id(_) = request.query.name
            && let found @ SchemaAnswer::Found(..) =
                answer(&store.copy(), &caller, &request.query.name)
        {
            request.answer(found);
        } else if let Ok(place) = Arc::clone(&places).try_acquire_owned() {
            let store = Arc::clone(&store);
            tokio::spawn(async move {
                if let Ok(contents) = store.confirmed().await {
                    let answer = answer(&contents, &caller, &request.query.name);
                    request.answer(answer);
                }
                drop(place);
            });
        }
    }
}

fn answer(contents: &Contents, caller: &Caller, name: &SchemaName) -> SchemaAnswer {
    let id = match name {
        SchemaName::Id(SchemaId::Id(id)) => Some(*id),
        SchemaName::Id(SchemaId::Guid(guid)) => contents.id_of(guid),
        SchemaName::Latest(subject) if !caller.may_see(subject) => return SchemaAnswer::Forbidden,
        SchemaName::Latest(subject) => contents.version(subject, None, false).ok().map(|it| it.1),
    };
    let Some((id, schema)) = id.and_then(|id| Some((id, contents.schemas.get(&id)?))) else {
        return SchemaAnswer::Absent;
    };
    if !caller.may_see_schema(contents, id) {
        return SchemaAnswer::Forbidden;
    }
    let references = contents.resolve(&schema.references).expect("it was registered with them");
    let references = references.into_iter().map(|it| (it.0.into(), it.1.into())).collect();
    SchemaAnswer::Found(
        id,
        SchemaTexts { format: schema.format, text: schema.text.clone(), references },
    )
}
