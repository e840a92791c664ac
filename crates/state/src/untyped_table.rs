//! A job's table, replayed by a program that lacks the job's types.

use std::cell::RefCell;
use std::rc::Rc;

use crate::schema::codec::Translator;
use crate::schema::untyped::UntypedValue;
use crate::{BlockStore, SharedStore, Table};

/// An array is stored without its length. So a slice that stands for one is stored as its bytes and nothing
/// else, and can be any key that is already encoded.
type EncodedKey = [u8; 0];

/// Its keys and values stay encoded.
pub struct UntypedTable(Table<EncodedKey, UntypedValue>);

impl UntypedTable {
    /// Takes a translator from [`Translator::untyped`].
    pub fn new(translator: &Rc<Translator>) -> Self {
        let mut table = Table::new();
        drop(table.overflow_to(Rc::new(RefCell::new(BlockStore::new()))));
        let table = Self(table);
        for store in table.stores() {
            store.borrow().codec().expect("a table's stores have codecs").bind(translator);
        }
        table
    }

    /// In the order in which a changelog numbers them.
    pub fn stores(&self) -> [SharedStore; 2] {
        [self.0.store(), self.0.overflow()]
    }

    /// Whether a key for which it finds no value has none. That is not so if some entries are in another changelog.
    pub fn is_complete(&self) -> bool {
        self.0.overflow().borrow().has_all_blocks()
    }

    /// The value of an encoded key.
    pub fn get(&mut self, key: &[u8]) -> Option<UntypedValue> {
        self.0.try_prefetch(key).then(|| self.0.get(key))?.map(|value| value.clone())
    }
}
