//! A node's requests to have its disk count.

use std::cell::RefCell;
use std::rc::Rc;

use tagline_log::Role;

use crate::halts::is_a;
use crate::three_nodes::{NODES, Trio};

#[test]
fn a_late_request_from_a_disk_that_has_gone_does_not_supersede_its_successor() {
    let (mut trio, [leader, _, wiped]) = (Trio::new(), NODES);
    trio.publish("first");
    let held = Rc::new(RefCell::new(None));
    let holder = Rc::clone(&held);
    trio.network = Box::new(move |to, envelope| {
        let is_request = is_a("Enrol", envelope);
        if is_request && to == leader {
            holder.replace(Some(envelope.clone()));
        }
        !is_request
    });
    trio.wipe(wiped);
    trio.start(wiped);
    trio.wait_for("the request", |_| held.borrow().is_some());

    trio.network = Box::new(|_, _| true);
    trio.wipe(wiped);
    trio.start(wiped);
    trio.wait_for("the next disk to count", |it| it.replica(wiped).role == Role::Follower);
    trio.node(leader).handle_envelope(wiped, held.take().unwrap());
    trio.network = Box::new(|_, envelope| !is_a("Enrol", envelope));
    trio.run(100);
    assert_eq!(trio.replica(wiped).role, Role::Follower);
}
