//! An answer in pieces, so that large batches go to the socket without being copied first.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, Bytes, BytesMut};

/// A piece that is shorter than this is cheaper to copy.
const SHARED_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct Rope {
    /// None is empty.
    pieces: VecDeque<Bytes>,
    pieces_bytes: usize,
    /// What follows the pieces. Write here to add a copy.
    pub end: BytesMut,
}

impl Rope {
    pub fn len(&self) -> usize {
        self.pieces_bytes + self.end.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, piece: Bytes) {
        if piece.len() < SHARED_BYTES {
            return self.end.extend_from_slice(&piece);
        }
        self.pieces_bytes = self.len() + piece.len();
        if !self.end.is_empty() {
            self.pieces.push_back(self.end.split().freeze());
        }
        self.pieces.push_back(piece);
    }

    pub fn append(&mut self, other: Self) {
        if self.is_empty() {
            *self = other;
        } else {
            other.pieces.into_iter().chain([other.end.freeze()]).for_each(|it| self.push(it));
        }
    }
}

impl From<BytesMut> for Rope {
    fn from(end: BytesMut) -> Self {
        Self { end, ..Self::default() }
    }
}

impl Buf for Rope {
    fn remaining(&self) -> usize {
        self.len()
    }

    fn chunk(&self) -> &[u8] {
        self.pieces.front().map_or(&self.end, |piece| piece)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let chunks = self.pieces.iter().map(|piece| &piece[..]).chain([&self.end[..]]);
        let pairs = slices.iter_mut().zip(chunks.filter(|chunk| !chunk.is_empty()));
        pairs.map(|(slice, chunk)| *slice = IoSlice::new(chunk)).count()
    }

    fn advance(&mut self, mut count: usize) {
        while let Some(piece) = self.pieces.front_mut().filter(|_| count > 0) {
            let step = count.min(piece.len());
            piece.advance(step);
            (count, self.pieces_bytes) = (count - step, self.pieces_bytes - step);
            self.pieces.pop_front_if(|piece| piece.is_empty());
        }
        self.end.advance(count);
    }
}
