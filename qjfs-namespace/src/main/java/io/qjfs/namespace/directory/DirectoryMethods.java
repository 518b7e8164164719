package io.qjfs.namespace.directory;

import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.subtree.SubtreeChecker;

/** The methods that add, move and remove directory entries. */
public record DirectoryMethods(InodeCreator inodeCreator, SubtreeChecker subtreeChecker) {
  public void registerMethods(MethodTable methods) {
    methods.registerChange(
        "mkdirs", (caller, bytes) -> new MkdirsChange(inodeCreator, caller, bytes));
    methods.registerChange(
        "delete", (caller, bytes) -> new DeleteChange(subtreeChecker, caller, bytes));
    methods.registerChange(
        "rename",
        (caller, bytes) -> new RenameChange.Rename(inodeCreator, subtreeChecker, caller, bytes));
    methods.registerChange(
        "rename2",
        (caller, bytes) -> new RenameChange.Rename2(inodeCreator, subtreeChecker, caller, bytes));
  }
}
