//! A user's edit is judged by the user's present account, and not by the one at the login.

use std::num::NonZero;

use tagline_controller::Asker;
use tagline_metadata::protocol::Reply;
use tagline_metadata::*;

use crate::world::World;

fn secret(salt: u8) -> Secret {
    let keys = |len| Verifier { stored_key: vec![0; len], server_key: vec![0; len] };
    let iterations = NonZero::new(4096).unwrap();
    Secret { salt: [salt; 16], iterations, sha256: keys(32), sha512: keys(64) }
}

fn everything() -> Vec<Grant> {
    vec![Grant { right: Right::Admin, prefix: String::new() }]
}

fn of_ann(edit: UserEdit) -> Edit {
    Edit::User("ann".into(), edit)
}

/// A cluster with one administrator, and her account as a login would have it.
fn logged_in() -> (World, Account) {
    let mut world = World::new(0);
    world.edit(of_ann(UserEdit::Add(secret(1), everything()))).unwrap();
    let account = Account::clone(&world.catalog.accounts["ann"]);
    (world, account)
}

fn is_made(world: &mut World, author: &Account, token: u64, edit: &Edit) -> bool {
    world.controller.handle_edit_by(world.now, Asker(u64::MAX), author, token, edit);
    while world.controller.poll_draft().is_some() {
        world.controller.handle_saved();
    }
    match world.controller.poll_reply() {
        Some((_, Reply::Edited(Ok(_)))) => true,
        Some((_, Reply::Edited(Err(Rejection::Forbidden)))) => false,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_login_cannot_undo_the_change_that_ends_it() {
    for (change, undoing) in [
        (UserEdit::Password(secret(2)), UserEdit::Password(secret(1))),
        (UserEdit::Remove, UserEdit::Add(secret(1), everything())),
        (UserEdit::Revoke(everything()), UserEdit::Grant(everything())),
    ] {
        let (mut world, ann) = logged_in();
        world.edit(of_ann(change)).unwrap();
        assert!(!is_made(&mut world, &ann, 1 << 40, &of_ann(undoing)));
    }
}

#[test]
fn a_change_of_ones_own_password_is_confirmed_when_it_is_sent_again() {
    let (mut world, ann) = logged_in();
    let edit = of_ann(UserEdit::Password(secret(2)));
    assert!(is_made(&mut world, &ann, 1 << 40, &edit));
    assert!(is_made(&mut world, &ann, 1 << 40, &edit));
    assert!(!is_made(&mut world, &ann, 1 << 41, &edit));
}

#[test]
fn the_first_decoy_key_stays_and_no_user_is_shown_it() {
    let (mut world, _) = logged_in();
    world.controller.offer_decoy_key([1; 32]);
    world.controller.offer_decoy_key([2; 32]);
    world.edit(Edit::Configure(Vec::new())).unwrap();
    assert_eq!(world.catalog.decoy_key, Some([1; 32]));
    assert_eq!(world.catalog.seen_by("ann").decoy_key, None);
}
