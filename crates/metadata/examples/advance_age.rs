//! `advance_age HOST:PORT JOB` makes a job in a test's cluster grow old quickly. `bench/aged` uses it.
//!
//! Each line of its input is a number of milliseconds. It logs a tick that advances the job's age by so much, as a second
//! [ticker](tagline_metadata::ticker) would, and answers with the age. The real ticker goes on from there once its node restarts.

use std::collections::BTreeSet;
use std::error::Error;

use tagline_log::{Answer, Client, Command, Stamp, Tick};
use tagline_metadata::ticker::Reading;
use tagline_metadata::{Access, Admin, TickNote};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, address, name] = <[String; 3]>::try_from(Vec::from_iter(std::env::args()))
        .map_err(|_| "give a node's address and a job's name")?;
    let client = Client::connect(address.as_str()).await?;
    let catalog = Admin::new(client.clone()).catalog().await?;
    let job = catalog.job(&name).ok_or("there is no such job")?;
    let inputs = job.tasks().flat_map(|(task, _)| job.partitions(task, Access::Read));
    let shards = BTreeSet::from_iter(inputs.map(|tag| catalog.home(tag)));
    let (space, mut after, mut passed_ms) = (job.ticks().space(), Stamp::ZERO, 0);
    for line in std::io::stdin().lines() {
        let step_ms: u64 = line?.parse()?;
        passed_ms += step_ms;
        let data =
            Reading { passed_ms, bound_ms: passed_ms + step_ms }.encode(&TickNote::default());
        let (inputs, input_spaces) = Default::default();
        let tick = Tick { space, after, time_ms: passed_ms, data, inputs, input_spaces };
        let calls = shards.iter().map(|&shard| client.call(shard, Command::Tick(tick.clone())));
        for answer in futures::future::try_join_all(calls).await? {
            let Answer::Ticked(ticked) = answer else { return Err("a tick was not taken".into()) };
            after = after.max(ticked.stamp);
        }
        println!("{passed_ms}");
    }
    Ok(())
}
