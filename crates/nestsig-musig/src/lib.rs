//! NestedMuSig2 arithmetic with the path commitment.
