//! Showing that a client's new connection carries large packets, in both directions.
//!
//! A link whose MTU is too small passes greetings and pings, and drops the first slice of any size. Many pings in one frame
//! make a large request and a large reply, and a node of any release answers them.

use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use super::connection::{FramedConnection, GREETING_TIME, MAX_NODE_FRAME_BYTES};
use super::encoder::Encoder;
use crate::WireError;
use crate::protocol::{Request, Response};

/// Each takes at least a byte, so they fill two packets of an ordinary network.
const PINGS: usize = 3000;

/// Ends once all pings are answered. Nothing else may have been sent on the connection.
pub(super) async fn carry_large_packets(
    connection: &mut FramedConnection,
) -> Result<(), WireError> {
    let exchange = async {
        let mut encoder = Encoder::default();
        (0..PINGS).for_each(|_| encoder.push(&Request::Ping));
        let bytes = Vec::from_iter(encoder.take().pieces().flatten().copied());
        connection.output.write_all(&bytes).await?;
        connection.output.flush().await?;
        let mut pongs = 0;
        while pongs < PINGS {
            let responses: Vec<Response> = connection.input.frame(MAX_NODE_FRAME_BYTES).await?;
            pongs += responses.iter().filter(|it| matches!(it, Response::Pong)).count();
        }
        Ok(())
    };
    timeout(GREETING_TIME, exchange).await.unwrap_or(Err(WireError::Stalled))
}
