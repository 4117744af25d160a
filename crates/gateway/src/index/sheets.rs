//! The [sheets](federation::sheets) that proofs are made of.

use federation::{
    Position, Timestamp,
    sheets::{Contents, Header, Sheet},
};

use super::{
    Error, Index, Snapshot,
    records::{Table, decode, encode},
};

impl Index {
    /// Keeps a sheet. Call it before its block is added, so that no crash leaves the block without it.
    pub fn add_sheet(&self, Sheet { header, contents }: &Sheet) -> Result<(), Error> {
        let (mut batch, number) = (self.database.batch(), header.number);
        let mut put = |table: Table, key, record| batch.insert(&self.keyspace, table.numbered(key), record);
        put(Table::SheetHeaders, number, encode(header));
        put(Table::SheetContents, number, encode(contents));
        put(Table::SheetsByPosition, header.position.0, encode(&number));
        if !contents.expired.is_empty() {
            put(Table::SheetsByExpiry, contents.expired.end.0, encode(&number));
        }
        Ok(batch.commit()?)
    }
}

impl Snapshot {
    pub fn sheet_header(&self, number: u64) -> Option<Header> {
        self.get(&Table::SheetHeaders.numbered(number)).as_deref().map(decode)
    }

    pub fn sheet_contents(&self, number: u64) -> Option<Contents> {
        self.get(&Table::SheetContents.numbered(number)).as_deref().map(decode)
    }

    /// The sheet with this block's decisions.
    pub fn sheet_covering(&self, position: Position) -> Option<u64> {
        self.sheet_after(Table::SheetsByPosition, position.0 - 1)
    }

    /// The sheet on which requests with this time in their ids expire.
    pub fn sheet_expiring(&self, time: Timestamp) -> Option<u64> {
        self.sheet_after(Table::SheetsByExpiry, time.0)
    }

    fn sheet_after(&self, table: Table, key: u64) -> Option<u64> {
        self.scan(table.key(&[]), Some(table.numbered(key)), false).next().map(|(_, number)| decode(&number))
    }
}
