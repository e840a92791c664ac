//! A cache in memory.

use std::collections::BTreeMap;

use tagline_stream::CacheFile;

#[derive(Default)]
pub struct Pages(BTreeMap<u64, Vec<u8>>);

impl CacheFile for Pages {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        self.0.insert(offset, bytes.to_vec());
        Ok(())
    }

    fn read(&mut self, offset: u64, bytes: &mut [u8]) -> std::io::Result<()> {
        bytes.copy_from_slice(&self.0[&offset][..bytes.len()]);
        Ok(())
    }
}
