package access

import (
	"cmp"
	"path"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// betweenServers reports whether a method is for servers alone. No token opens it.
func betweenServers(method string) bool {
	return strings.HasPrefix(method, "/coppice.peer.") || strings.HasPrefix(method, "/coppice.register.")
}

// diagnostic reports whether a method has to answer even while the catalog cannot be read. It tells nothing of the tree.
func diagnostic(method string) bool {
	return method == api.Admin_Status_FullMethodName || method == api.Members_ListMembers_FullMethodName
}

// call says whether the token may call a method with a request. For a stream it
// is asked first with nil, before the handler runs, and then with each message.
func (r rights) call(method string, request any) *api.Error {
	switch method {
	case api.Admin_Status_FullMethodName, api.Members_ListMembers_FullMethodName, api.Access_Whoami_FullMethodName:
		return nil
	case api.Admin_AwaitStored_FullMethodName: // It tells no more than the status does.
		return nil
	case api.Tree_FindSweep_FullMethodName: // It tells only of the token's own deletes.
		return nil
	case api.Tree_Session_FullMethodName: // see Pass.Request
		return nil
	case api.Tree_List_FullMethodName, api.Tree_Diff_FullMethodName, api.Tree_Watch_FullMethodName,
		api.Expiry_ListRules_FullMethodName, api.Expiry_Preview_FullMethodName:
		if list, _ := request.(*api.ListRequest); list.GetBase() != nil {
			return r.needSomewhere(read) // See Pass.NeedWhereFound.
		}
		if request, ok := request.(interface{ GetPath() string }); ok {
			return r.need(read, cmp.Or(request.GetPath(), "/"))
		}
		return r.needSomewhere(read)
	case api.Tree_ListTrash_FullMethodName: // see censor
		return r.needSomewhere(read)
	case api.Tree_ListVersions_FullMethodName: // see censor
		if request, ok := request.(*api.ListVersionsRequest); ok && !request.GetReadable() {
			return r.need(read, "/")
		}
		return r.needSomewhere(read)
	case api.Tree_SignUpload_FullMethodName: // and the write lease must be the token's own
		return r.needSomewhere(write)
	case api.Tree_FindSave_FullMethodName:
		find, _ := request.(*api.FindSaveRequest)
		return r.need(write, cmp.Or(find.GetPath(), "/"))
	case api.Copies_PutCopy_FullMethodName: // The grant must also have been signed for this token.
		return r.needSomewhere(write)
	case api.Copies_GetCopy_FullMethodName: // The same holds here.
		return r.needSomewhere(read)
	case api.Admin_ReportFailedSaves_FullMethodName:
		return r.needSomewhere(write)
	case api.Access_CreateToken_FullMethodName:
		if request, ok := request.(*api.CreateTokenRequest); ok {
			return r.mayGive(request)
		}
		return nil
	case api.Access_RevokeToken_FullMethodName: // The handler knows whom the token descends from.
		return nil
	case api.Expiry_SetRule_FullMethodName:
		if rule, ok := request.(*api.ExpiryRule); ok {
			return r.need(admin, rule.GetPath())
		}
		return r.needSomewhere(admin)
	case api.Importer_Import_FullMethodName:
		if request, ok := request.(*api.ImportRequest); ok {
			// A prefix that ends within a name takes that name's neighbours too.
			dir, _ := path.Split(request.GetPrefix())
			return cmp.Or(r.need(admin, "/"), r.needReference(&api.Reference{Bucket: request.GetBucket(), Key: dir}))
		}
	}
	return r.need(admin, "/")
}

// Administers reports whether the caller may administer the whole tree. Where there is no Gate, everybody may.
func (p *Pass) Administers() bool { return p == nil || p.has(admin, "/") }
