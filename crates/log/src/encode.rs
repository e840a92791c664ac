//! Serializing into a buffer that is in use, for the log's messages and for its clients' slices.

/// A postcard flavor that adds to the end of a buffer. Values are mostly varints, and for one of
/// those a call of `memcpy` costs several times more than a loop.
pub struct BufferFlavor<'a>(pub &'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for BufferFlavor<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        const MAX_VARINT_BYTES: usize = 10;
        match bytes.len() {
            ..=MAX_VARINT_BYTES => bytes.iter().for_each(|&byte| self.0.push(byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
