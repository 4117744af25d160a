//! How messages become bytes: their fields in order, after their kind. Integers are big-endian. A list or a run of bytes takes
//! all the rest if it comes last, and otherwise follows its length as a `u32`.

use bytes::{Buf, BufMut, Bytes, TryGetError};

/// What every release says to a request that it does not know.
pub(crate) const UNKNOWN_KIND: &str = "unknown request or version";
const MAX_TEXT_BYTES: usize = 200;

/// Bytes that do not parse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Malformed(pub &'static str);

impl From<TryGetError> for Malformed {
    fn from(_: TryGetError) -> Self {
        Self("a field is cut short")
    }
}

impl From<Malformed> for std::io::Error {
    fn from(error: Malformed) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

pub(crate) trait Field: Sized {
    fn write(&self, out: &mut Vec<u8>, is_last: bool);

    fn read(buf: &mut Bytes, is_last: bool) -> Result<Self, Malformed>;

    /// As a message of its own.
    fn to_bytes(&self) -> Bytes {
        let mut out = Vec::new();
        self.write(&mut out, true);
        out.into()
    }

    fn from_bytes(mut bytes: Bytes) -> Result<Self, Malformed> {
        let message = Self::read(&mut bytes, true)?;
        if bytes.is_empty() { Ok(message) } else { Err(Malformed("bytes after the last field")) }
    }
}

/// Encodes a struct as these fields.
macro_rules! fields {
    ($name:ident { $($field:ident),* ; $last:ident }) => {
        impl $crate::codec::Field for $name {
            fn write(&self, out: &mut Vec<u8>, is_last: bool) {
                $(self.$field.write(out, false);)*
                self.$last.write(out, is_last);
            }

            fn read(buf: &mut bytes::Bytes, is_last: bool) -> Result<Self, $crate::codec::Malformed> {
                Ok(Self { $($field: Field::read(buf, false)?,)* $last: Field::read(buf, is_last)? })
            }
        }
    };
}

/// Declares an enum, with the bytes that begin each of its kinds.
macro_rules! kinds {
    ($(#[$meta:meta])* $vis:vis enum $name:ident {$(
        $(#[$doc:meta])* $($kind:literal)+ => $variant:ident
        $({ $($field:ident: $field_type:ty),* })? $(($($part:ident: $part_type:ty),*))?,
    )*}) => {
        $(#[$meta])* $vis enum $name {
            $($(#[$doc])* $variant $({ $($field: $field_type),* })? $(($($part_type),*))?,)*
        }

        #[allow(unused_mut, unused_variables, reason = "some kinds have no fields")]
        impl $crate::codec::Field for $name {
            fn write(&self, out: &mut Vec<u8>, is_last: bool) {
                match self {$(Self::$variant $({ $($field),* })? $(($($part),*))? => {
                    out.extend([$($kind),+]);
                    let mut comes_last = $crate::codec::last_of(&[$($(stringify!($field)),*)? $($(stringify!($part)),*)?]);
                    $($($field.write(out, comes_last() && is_last);)*)?
                    $($(Field::write($part, out, comes_last() && is_last);)*)?
                })*}
            }

            fn read(buf: &mut bytes::Bytes, is_last: bool) -> Result<Self, $crate::codec::Malformed> {
                $(if let Some(rest) = buf.strip_prefix(&[$($kind),+]) {
                    *buf = buf.slice_ref(rest);
                    let mut comes_last = $crate::codec::last_of(&[$($(stringify!($field)),*)? $($(stringify!($part)),*)?]);
                    return Ok(Self::$variant
                        $({ $($field: Field::read(buf, comes_last() && is_last)?),* })?
                        $(($(<$part_type as Field>::read(buf, comes_last() && is_last)?),*))?);
                })*
                bytes::Buf::try_get_u8(buf)?;
                Err($crate::codec::Malformed($crate::codec::UNKNOWN_KIND))
            }
        }
    };
}

pub(crate) use {fields, kinds};

/// Says of each of these fields in turn whether it is the last.
pub(crate) fn last_of(fields: &[&str]) -> impl FnMut() -> bool + use<> {
    let mut left = fields.len();
    move || {
        left -= 1;
        left == 0
    }
}

macro_rules! integers {
    ($($integer:ty),*) => {$(
        impl Field for $integer {
            fn write(&self, out: &mut Vec<u8>, _: bool) {
                out.put_slice(&self.to_be_bytes());
            }

            fn read(buf: &mut Bytes, _: bool) -> Result<Self, Malformed> {
                take_array(buf).map(Self::from_be_bytes)
            }
        }
    )*};
}

integers!(u16, u32, u64);

impl Field for bool {
    fn write(&self, out: &mut Vec<u8>, _: bool) {
        out.push((*self).into());
    }

    fn read(buf: &mut Bytes, _: bool) -> Result<Self, Malformed> {
        Ok(buf.try_get_u8()? != 0)
    }
}

impl<const N: usize> Field for [u8; N] {
    fn write(&self, out: &mut Vec<u8>, _: bool) {
        out.put_slice(self);
    }

    fn read(buf: &mut Bytes, _: bool) -> Result<Self, Malformed> {
        take_array(buf)
    }
}

impl Field for Bytes {
    fn write(&self, out: &mut Vec<u8>, is_last: bool) {
        if !is_last {
            out.put_u32(self.len() as u32);
        }
        out.put_slice(self);
    }

    fn read(buf: &mut Bytes, is_last: bool) -> Result<Self, Malformed> {
        if is_last { Ok(std::mem::take(buf)) } else { take_sized(buf, usize::MAX) }
    }
}

/// A replica's words end up in logs and terminals.
impl Field for String {
    fn write(&self, out: &mut Vec<u8>, is_last: bool) {
        Bytes::from_iter(self.bytes().take(MAX_TEXT_BYTES)).write(out, is_last);
    }

    fn read(buf: &mut Bytes, is_last: bool) -> Result<Self, Malformed> {
        let bytes = Bytes::read(buf, is_last)?;
        Ok(Self::from_utf8_lossy(&bytes[..bytes.len().min(MAX_TEXT_BYTES)]).replace(char::is_control, " "))
    }
}

impl<T: Field> Field for Vec<T> {
    fn write(&self, out: &mut Vec<u8>, is_last: bool) {
        if !is_last {
            out.put_u32(self.len() as u32);
        }
        self.iter().for_each(|item| item.write(out, false));
    }

    fn read(buf: &mut Bytes, is_last: bool) -> Result<Self, Malformed> {
        if is_last {
            std::iter::from_fn(|| (!buf.is_empty()).then(|| T::read(buf, false))).collect()
        } else {
            (0..buf.try_get_u32()?).map(|_| T::read(buf, false)).collect()
        }
    }
}

/// It must come last, and is there if any bytes are left.
impl<T: Field> Field for Option<T> {
    fn write(&self, out: &mut Vec<u8>, is_last: bool) {
        self.iter().for_each(|it| it.write(out, is_last));
    }

    fn read(buf: &mut Bytes, is_last: bool) -> Result<Self, Malformed> {
        (!buf.is_empty()).then(|| T::read(buf, is_last)).transpose()
    }
}

impl<A: Field, B: Field> Field for (A, B) {
    fn write(&self, out: &mut Vec<u8>, is_last: bool) {
        self.0.write(out, false);
        self.1.write(out, is_last);
    }

    fn read(buf: &mut Bytes, is_last: bool) -> Result<Self, Malformed> {
        Ok((A::read(buf, false)?, B::read(buf, is_last)?))
    }
}

pub(crate) fn take_array<const N: usize>(buf: &mut impl Buf) -> Result<[u8; N], Malformed> {
    let mut bytes = [0; N];
    buf.try_copy_to_slice(&mut bytes)?;
    Ok(bytes)
}

/// Takes a `u32` length, and that many bytes.
pub(crate) fn take_sized(buf: &mut impl Buf, max_bytes: usize) -> Result<Bytes, Malformed> {
    let length = buf.try_get_u32()? as usize;
    if length > max_bytes.min(buf.remaining()) {
        return Err(Malformed("a length is out of range"));
    }
    Ok(buf.copy_to_bytes(length))
}
